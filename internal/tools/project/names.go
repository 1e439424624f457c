package project

import (
	"bytes"
	"regexp"
)

// These mend what the bundler makes of names. Each keeps the script's lines where they are.

var (
	naming      = regexp.MustCompile(`(?m)^( +)__name\(([\w$\\]+), ("[\w$\\]+")\);$`)
	topFunction = regexp.MustCompile(`(?m)^  (?:async )?function\*? ([\w$\\]+)\(`)
)

// restoreNames rewrites the lines that give functions their names back. Those come at the declarations,
// and earlier lines may have read a function's name, frozen it, or named it otherwise. So the top level's are named first.
func restoreNames(script []byte) []byte {
	const opening, gently = "(() => {", `${1}typeof $2 === "function" && $2.name === "$2" && globalThis.Reflect.defineProperty($2, "name", { value: $3 });`
	atTop, first := map[string]bool{}, []byte(opening)
	for _, match := range topFunction.FindAllSubmatch(script, -1) {
		atTop[string(match[1])] = true
	}
	script = naming.ReplaceAllFunc(script, func(line []byte) []byte {
		name, rewritten := string(naming.FindSubmatch(line)[2]), naming.ReplaceAll(line, []byte(gently))
		if name == "this" { // a class, which names itself first
			return line
		}
		if atTop[name] {
			first = append(first, rewritten...)
			delete(atTop, name)
		}
		return rewritten
	})
	return bytes.Replace(script, []byte(opening), first, 1)
}

// restoreNamespaces has what `import * as` gives inherit nothing. The bundler makes it a plain object.
func restoreNamespaces(script []byte) []byte {
	const filling = "var __export = (target, all) => {"
	const bare = ` Object.setPrototypeOf(__defProp(target, globalThis.Symbol.toStringTag, { value: "Module" }), null);`
	return bytes.Replace(script, []byte(filling), []byte(filling+bare), 1)
}
