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
	c.firm(o)
	c.givenUp(o)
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

// firm has a bit for Firm, and the next for Unsure.
func (c *codec) firm(o *call.Order) {
	var n uint64
	for i, set := range [...]bool{o.Firm, o.Unsure} {
		if set {
			n |= 1 << i
		}
	}
	if number(c, &n); c.reading {
		o.Firm, o.Unsure = n&1 != 0, n&2 != 0
	}
}

// givenUp is 1 for a call that is given up, and 2 if it is also called off.
func (c *codec) givenUp(o *call.Order) {
	var n uint64
	if o.CallOff {
		n = 2
	} else if o.GivenUp {
		n = 1
	}
	if number(c, &n); c.reading {
		o.GivenUp, o.CallOff = n != 0, n == 2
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
