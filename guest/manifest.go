package guest

import "strconv"

// The SDK reads and writes its little JSON by hand: encoding/json would double the size of every module.

// Name is the name given to Define.
func (f *Function) Name() string { return f.name }

// Manifest is what the function declares about itself, in the ABI's JSON.
func (f *Function) Manifest() []byte {
	text := `{"consistency":` + quote(string(f.level)) + `,"bound_ns":` + strconv.FormatInt(int64(f.bound), 10)
	if f.local != "" {
		text += `,"local_keys":` + quote(f.local)
	}
	if f.outdated {
		text += `,"local_writes":true`
	}
	if f.feed {
		text += `,"feed":true`
	}
	if len(f.readers) > 0 {
		names := ""
		for _, name := range f.readers {
			names += "," + quote(name)
		}
		text += `,"feed_readers":[` + names[1:] + "]"
	}
	if f.deadline != 0 {
		text += `,"deadline_ns":` + strconv.FormatInt(int64(f.deadline), 10)
	}
	if f.lifespan != 0 {
		text += `,"lifespan_ns":` + strconv.FormatInt(int64(f.lifespan), 10)
	}
	if len(f.migrations) > 0 {
		text += `,"migrations":[` + f.listMigrations() + "]"
	}
	if f.attendedBy != "" {
		text += `,"attendance":{"watch":` + quote(f.attendedBy) + `,"grace_ns":` + strconv.FormatInt(int64(f.grace), 10) + "}"
	}
	text += `,"methods":{`
	for i, m := range f.methods {
		if i > 0 {
			text += ","
		}
		text += quote(m.name) + `:{"write":` + strconv.FormatBool(m.write) + `,"access":` + strconv.Itoa(int(m.access)) + "}"
	}
	return []byte(text + "}}")
}

// listMigrations puts a Migrate hook first.
func (f *Function) listMigrations() string {
	text, hook := "", f.method("$"+hookName) != nil
	for _, name := range f.migrations {
		text, hook = text+","+quote(name), hook && name != hookName
	}
	if hook {
		return quote(hookName) + text
	}
	return text[1:]
}

func quote(text string) string { return string(AppendJSONString(nil, text)) }

// AppendJSONString appends UTF-8 text as a JSON string, for handlers that write their results by hand.
func AppendJSONString(out []byte, text string) []byte {
	const hex = "0123456789abcdef"
	out = append(out, '"')
	plain := 0
	for i := range len(text) {
		b := text[i]
		if b >= ' ' && b != '"' && b != '\\' {
			continue
		}
		out = append(out, text[plain:i]...)
		if plain = i + 1; b < ' ' {
			out = append(out, '\\', 'u', '0', '0', hex[b>>4], hex[b&15])
		} else {
			out = append(out, '\\', b)
		}
	}
	return append(append(out, text[plain:]...), '"')
}

// numberAfter reads the first number that follows a field's name.
func numberAfter(text, field string) (n uint64) {
	for len(text) >= len(field) && text[:len(field)] != field {
		text = text[1:]
	}
	digits := false
	for i := range len(text) {
		if b := text[i]; b >= '0' && b <= '9' {
			n, digits = n*10+uint64(b-'0'), true
		} else if digits {
			break
		}
	}
	return n
}
