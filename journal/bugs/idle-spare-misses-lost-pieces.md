# An idle spare never noticed that its pieces of rows had vanished

**How it showed.** Found by an independent check, by reading. One host of four worked, two kept its copies, and the older pieces of the fourth were removed. They had two copies until some other event began an epoch.

**Cause.** A host looked for its pieces only when it was sent a checkpoint's file, and such a spare is sent none.

**Fix.** A spare looks every 10 s, and reports the loss as any host does. The next epoch copies the pieces again.

**Test.** `rows::a_spare_that_is_sent_no_checkpoints_notices_that_its_pieces_have_vanished`.

**Cost.** Each spare lists its pieces every 10 s. A loss can go unseen for that long, while commits go on.

**Checked independently.** Two runs gave no false alarm, noticed the loss and had the right tables.
