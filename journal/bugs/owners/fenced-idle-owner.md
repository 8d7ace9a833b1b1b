# An idle owner that a look had fenced got `EIO`

An independent tester (a model) looked at an idle owner's volume five times, and once more while its gateway was paused. The owner's next write waited 15 s and failed.
The looks had spent every early byte that its renewal was allowed. [The seventh early byte](seventh-early-byte.md) has the rule that keeps one for it, and the cost.
The test is `TestAnIdleOwnerThatLooksHaveFencedWritesAtOnce`.
