package record

import (
	"encoding/base64"

	"tagalong/internal/call"
)

func (c *codec) order(o *call.Order) {
	if number(c, &o.Nonce); o.Nonce == 0 {
		c.flag(&o.Read)
		return
	}
	c.flag(&o.Firm)
	c.flag(&o.GivenUp)
	count := uint64(len(o.After))
	if number(c, &count); count > call.MaxAfter {
		c.data, c.short = nil, true
		return
	}
	if c.reading && count > 0 {
		o.After = make([]call.Earlier, count)
	}
	for i := range o.After {
		c.text(&o.After[i].ID)
		number(c, &o.After[i].Nonce)
	}
}

// FormatOrder gives a Call record's order as the text of an HTTP header.
func FormatOrder(o call.Order) string {
	var c codec
	c.order(&o)
	return base64.RawURLEncoding.EncodeToString(c.data)
}

// ParseOrder undoes FormatOrder.
func ParseOrder(text string) (o call.Order, ok bool) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	c := codec{reading: true, data: data}
	c.order(&o)
	return o, err == nil && !c.short
}
