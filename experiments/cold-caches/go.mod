module tagalong/experiments/cold-caches

go 1.26.0
