module tagalong/experiments/sheet-model

go 1.26.0
