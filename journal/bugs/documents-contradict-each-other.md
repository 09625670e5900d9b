# The documents contradicted each other

**Found by** an independent reading of every document of 0d4f9f07, which listed 47 pairs of statements that can't both be true.

**Cause.** Most facts stood in two or three places, such as a guide, a key's doc comment and the glossary, and a change mended only one.

**Fix.** Each pair was settled by the code, and where that was quick by a run. For example, one page said that `ecn` has no overrides among credit routers.
`examples/lossless-incast.toml` marks 4,256 packets, and none with `router.overrides = [{ tier = 0, ecn = false }]`, so that sentence went.
Where the stronger statement was a promise, the program was mended, and those bugs have entries of their own. Where a figure stood twice, one place now links to the other.

**Test.** None can tell that two sentences disagree. The suite `documents` holds the generated pages to the code, and the guides to what their commands print.
