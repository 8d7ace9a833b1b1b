package wire

// FlagTrimsFit goes with FlagFull, and says that the follower still has room for trims that take some.
// An earlier release neither sends nor reads it, so such trims are refused as soon as its disk is full.
const FlagTrimsFit = 4
