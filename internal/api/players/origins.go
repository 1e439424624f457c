package players

import (
	"fmt"
	"regexp"
	"strings"
)

// An origin may have one "*", for any run of characters. That keeps net/url from reading it.
var originPattern = regexp.MustCompile(`^([a-z][a-z0-9+.-]*)://([a-z0-9*._-]+|\[[0-9a-f:.]+\])(?::0*([0-9*]+))?/*$`)

var usualPorts = map[string]string{"http": "80", "https": "443"}

// CleanOrigins spells each origin as browsers send it.
func CleanOrigins(typed []string) (origins []string, _ error) {
	for _, text := range typed {
		origin := strings.ToLower(strings.TrimSpace(text))
		switch parts := originPattern.FindStringSubmatch(origin); {
		case origin == "*", origin == "null":
		case parts == nil || strings.Count(origin, "*") > 1:
			return nil, fmt.Errorf(`the origin %.100q must be SCHEME://HOST or SCHEME://HOST:PORT, such as "https://play.example": in ASCII, with no path and one "*" at most`, text)
		case parts[3] == "" || parts[3] == usualPorts[parts[1]]:
			origin = parts[1] + "://" + parts[2]
		default:
			origin = parts[1] + "://" + parts[2] + ":" + parts[3]
		}
		origins = append(origins, origin)
	}
	return origins, nil
}
