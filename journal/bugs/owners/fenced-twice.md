# A write that was fenced twice got `EPERM`

An independent tester (a model) saw by reading that a sole owner would get `EPERM` if a second needless fence met its write, and did not hit it in 505 fences. The simulation shows it by placing that fence at each step of the write's way.

A refused claim led to one new generation, and a refused piece was repeated once. A second refusal of either was taken for final. Now only the log's refusal of a new generation is. A piece is repeated up to 16 times, under the same
conditions as the first time, and then gets `EIO`.

The test is `TestAWriteThatIsFencedTwiceIsServed`. There is no known cost.
