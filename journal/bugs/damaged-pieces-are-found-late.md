# Damaged pieces of rows were not copied again

**How it showed.** In an independent check, two disks at a time were damaged, with commits between. In two runs of six all three copies of a piece were bad by the
end, and the run computed its rows again from zero. No commit was taken back, and the result was right.

**Cause.** A piece is not read again until the tables are merged, so a damaged copy counts as a copy.

**Fix.** None has been tried, so **it is open**. Hosts would have to read their pieces again from time to time.

**Test.** `rows::a_damaged_piece_is_copied_again`, in the cluster suite, is expected to fail.
