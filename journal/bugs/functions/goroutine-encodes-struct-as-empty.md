# A goroutine encoded a struct as `{}`

**Found by** an independent tester (a model), working on Go functions.

**How it showed.** Two goroutines encoded a value whose type initialization had passed over. Now and then one got `{}`, and no error.

**Cause.** A type's description is registered before its fields are, so that a type may hold itself. A collection in between let the other goroutine use it.

**Fix.** While any description is being made, other goroutines' conversions go to Go's library. A function must be built again.

**Test.** The part `describe` of `TestGoroutinesGetTheirOwnAnswers`.

**Cost.** One comparison a conversion, and the library's pace until the interrupted goroutine runs again.
