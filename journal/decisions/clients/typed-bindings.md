# Clients take their types from the TypeScript compiler

## The problem
A client named methods in strings and sent any argument, so a typing slip showed only at run time. In C#, each argument and result also needed a class by hand, in the terms of some JSON library.

## TypeScript
`define` gives a value whose type lists the methods, each as a caller sees it: the schema's input, and what JSON leaves of the handler's result. `client.group<typeof bag>` reads that list, and has no code at run time.
A client's compiler then reads the SDK's source. So the SDK declares no globals, which clashed with the DOM's, and has no enum, which `erasableSyntaxOnly` refuses.

## Where C# gets the types
| | |
| --- | --- |
| The schemas' JSON Schema, in the manifest | It tells integers from other numbers. But results have no schemas, Valibot's have no JSON Schema, and every node would carry it. Not built |
| Parse the output of `tsc --declaration` | A parser of our own for TypeScript's types. Not built |
| **Ask the project's compiler, through its API** | Arguments and results alike, with or without schemas. It needs TypeScript 7.1, and every number is a `double` |

The command takes 0.5 s for a function of ten methods. It refuses a project with type errors, since those turn types into `any`. Functions in Go get no bindings.
Classes are named by their path in an argument or a result, so that adding a method renames none.

## How C# does its JSON
Through the program's `IJson`, names and nulls would depend on the library: `JsonUtility` drops dictionaries, and most write `null` for an absent field, which zod's `optional` refuses.
The reader of .NET Standard takes a key `__type` for its own, and a player may choose that name. On Mono it throws at `{"__type":5}`.
So the client has a parser of some 70 lines, and bindings name a codec for each field. Nothing uses reflection, which IL2CPP's stripping breaks.

| decoding a list of members, one run on a busy Xeon | 103 bytes | 204 KB |
| --- | --- | --- |
| .NET 10 | 9 µs | 15 ms |
| Mono 6.12 | 9 µs | 25 ms |
