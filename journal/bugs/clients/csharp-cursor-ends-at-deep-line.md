# One deep line ended every C# cursor watch of a chat

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A player's line with arrays over 500 deep ended the watch with `bad_request`.

**Cause.** To find the cursor, the client parsed the whole result, with a limit on its depth.

**Fix.** It passes over each field's text with a count of brackets, [as for large numbers](csharp-cursor-rounds-big-ids.md).

**Cost.** None.

**Test.** The conformance story "a cursor keeps every digit, in a result of any depth".
