module tagalong/experiments/marks-model

go 1.26.0
