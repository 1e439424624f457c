package call

// EpochLeap is the least by which a group's epoch rises when the group goes back to an earlier state, as in a restore.
// A change of owner adds one, so a client can tell the two apart.
const EpochLeap = 1000
