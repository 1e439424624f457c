# Reading what operators type

## The problem

Testers (models) found input that was accepted and then meant something else. A players' limit of 0 became the default, so 20 of 20 calls got in where 2 had. `boundMs: 0` deployed with a bound of 2 s. A repeated field in a patch dropped a key, and an entry with no key went under the empty one. An origin with a last `/` matched no page. Two defaults were unsafe too: a public port took tokens in the clear, and a city on several machines followed any jump of their clocks.

## Zero

| option | against it |
| --- | --- |
| 0 means "none allowed" | Stored settings, backups and manifests of every release use 0 or absence for the default. Each would need a second form, and no limiter or bound works at 0 |
| **Refuse 0 where it is typed** | An operator who wants no players still has no switch for that |

So the checks are in the players' update, the SDKs, the token's order and the flags. Stored zeroes keep their meaning, and so do those of binary formats and of Go structs, where 0 is how a field is left out. Where 0 means just that, as in `link_mbit_s` ("no cap") or `--wait`, it stays.

## JSON

`encoding/json` takes the last of two fields, and gives no position for an unknown one. The API had its own checks for names that differ in case, for trailing text and for lone surrogates, and the `patch` command had a copy of some.

| option | against it |
| --- | --- |
| Walk the tokens once more, by hand | A second parser, which can't know that two spellings name one field |
| `encoding/json/v2` | Go 1.26 needs an experiment for it, which `go build` and `go install` don't set |
| **Its mirror, `go-json-experiment/json`** | One more module, until Go 1.27 |

It runs with the first version's options, so that what was read rightly is read the same. A fuzzer holds it to that. Commands decode a file themselves before they send it, since the client sends it again on one line.

## Origins

They are cleaned when they are set, and not when they are matched. A stored one with a last `/` thus goes on matching nothing, and an upgrade lets in no page that was out. `net/url` refuses the `*` of a port, so a pattern reads them.

## Plain HTTP

Any address but loopback counts as public. Private ranges could have passed, but a container's `:7480` is on one whatever it is published to, and so is a carrier's network. `--plain-http` is for a proxy that has the TLS. `up --machines` sets it: that is a test city, whose nodes have no certificates for clients.
