module tagalong/experiments/placement-model

go 1.26.0
