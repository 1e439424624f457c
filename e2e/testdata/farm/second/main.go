package main

import "tagalong/e2e/testdata/farm"

var _ = farm.Define("farm", true)

func main() {}
