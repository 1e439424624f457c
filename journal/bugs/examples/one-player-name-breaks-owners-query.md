# One player's name broke the query for owners

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** The documented query gave an error and no rows, once an owner had a NUL in its name.

**Cause.** PostgreSQL's text can't hold that byte.

**Fix.** The schema has `name_of`, which escapes such a name, and the query uses it.

**Test.** The warehouse's test, with such a name.

**Cost.** None.
