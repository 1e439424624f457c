module tagalong/experiments/placement-model

go 1.26.0

// A workspace sees all that its dependencies have ever required, and older versions of this hold packages that have since moved out.
require google.golang.org/genproto v0.0.0-20261221170044-6871568f69e5
