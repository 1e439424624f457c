// Audit tests Tagalong from outside, through the binary, cluster.json and plain HTTP. It shares no code with the product.
//
// It starts local clusters, records what clients send and get back while faults strike, and checks the record against each
// promise. One more cluster is taken through the public interface, rule by rule. It exits 1 if anything was broken.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

var (
	seconds = flag.Int("seconds", 130, "how long faults go on")
	seed    = flag.Uint64("seed", 1, "chooses the faults and the calls")
	parts   = flag.String("parts", "interface,memory128,memory256,default,minimal,far,instant,quiet,twice,sudden,crowded,busy,damage,restarts,books,overload,go,typescript", "what to run, side by side: the interface, and cities")
	only    = flag.String("faults", "", "the kinds of fault to draw from, joined by commas (default: all)")
	program = flag.String("binary", "", "the tagalong binary (default: build ./cmd/tagalong)")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	dir, err := os.MkdirTemp("", "tagalong-audit-")
	if err != nil {
		log.Fatal(err)
	}
	if workshop = dir; *program == "" {
		*program = filepath.Join(dir, "tagalong")
		if out, err := exec.Command("go", "build", "-o", *program, "tagalong/cmd/tagalong").CombinedOutput(); err != nil {
			log.Fatalf("building tagalong: %v\n%s", err, out)
		}
	}
	names := strings.Split(*parts, ",")
	failures := make([]error, len(names))
	var running sync.WaitGroup
	for i, name := range names {
		running.Go(func() {
			if err := auditPart(name, filepath.Join(dir, name)); err != nil {
				failures[i] = fmt.Errorf("%s: %w", name, err)
			}
		})
	}
	running.Wait()
	if err := errors.Join(failures...); err != nil {
		log.Fatalf("FAILED with seed %d; the records and logs are in %s\n%v", *seed, dir, err)
	}
	log.Printf("every promise held with seed %d", *seed)
	_ = os.RemoveAll(dir)
}

func auditPart(name, dir string) error {
	c, err := newCluster(name, dir)
	if err != nil {
		return err
	}
	defer c.stop(os.Interrupt)
	if err := c.up(); err != nil {
		return err
	}
	var found findings
	if name == "interface" {
		found = checkInterface(c)
	} else if strings.HasPrefix(name, "fleet") {
		found = checkFleet(name, c)
	} else if budget := cities[name].lastMiB; budget > 0 && cities[name].crowd == 0 {
		found = checkMemory(c, budget)
	} else {
		r := newRun(name, c)
		switch name {
		case "overload":
			err = r.overload()
		case "go", "typescript":
			err = r.playScenes(name)
		default:
			err = r.play(time.Duration(*seconds) * time.Second)
		}
		found = check(&r.record)
		log.Printf("%s: %s", name, r.record.summary())
		text, _ := json.Marshal(&r.record)
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, "record.json"), text, 0o600))
	}
	err = errors.Join(err, c.checkLogs(found))
	return errors.Join(err, found.err())
}
