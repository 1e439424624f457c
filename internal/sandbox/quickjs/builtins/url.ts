// Only these modules: the package's wider entry points would replace parts of the language too.
import "tagalong-core-js/modules/web.url.js";
import "tagalong-core-js/modules/web.url.can-parse.js";
import "tagalong-core-js/modules/web.url.parse.js";
import "tagalong-core-js/modules/web.url.to-json.js";
import "tagalong-core-js/modules/web.url-search-params.js";
