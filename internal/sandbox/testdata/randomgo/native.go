//go:build !wasip1

package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log"
	"os"
)

// main reads a list of arguments, and prints the hash of each one's result.
func main() {
	var arguments [][]byte
	if err := json.NewDecoder(os.Stdin).Decode(&arguments); err != nil {
		log.Fatal(err)
	}
	for _, argument := range arguments {
		fmt.Printf("%x\n", sha256.Sum256(run(argument)))
	}
}
