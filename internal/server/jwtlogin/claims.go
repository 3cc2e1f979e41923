package jwtlogin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

var pointerUnescaper = strings.NewReplacer("~1", "/", "~0", "~")

// claimSet is a JWT's payload. Numbers stay text, because a float64 would merge large IDs.
type claimSet map[string]any

// UnmarshalJSON implements json.Unmarshaler.
func (c *claimSet) UnmarshalJSON(encoded []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	return decoder.Decode((*map[string]any)(c))
}

// findClaim returns nil for an absent claim. A name that starts with "/" is a JSON Pointer (RFC 6901)
// through objects.
func (c claimSet) findClaim(name string) any {
	pointer, isPointer := strings.CutPrefix(name, "/")
	if !isPointer {
		return c[name]
	}
	var value any = map[string]any(c)
	for key := range strings.SplitSeq(pointer, "/") {
		object, _ := value.(map[string]any)
		value = object[pointerUnescaper.Replace(key)]
	}
	return value
}

// checkClaim requires the type and value of expected. Its error does not reveal expected.
func (c claimSet) checkClaim(name string, expected any) error {
	if integer, isInteger := expected.(int64); isInteger {
		expected = json.Number(strconv.FormatInt(integer, 10))
	}
	switch value := c.findClaim(name); value {
	case expected:
		return nil
	case nil:
		return fmt.Errorf("the JWT lacks the bound claim %q", name)
	default:
		encoded, _ := json.Marshal(value) // It was decoded from JSON.
		return fmt.Errorf("the bound claim %q is %.200s, which differs from bound_claims in value or type", name, encoded)
	}
}

// getClaimText returns a claim that is a number or a non-empty string.
func (c claimSet) getClaimText(name string) (string, error) {
	switch value := c.findClaim(name).(type) {
	case json.Number:
		return value.String(), nil
	case string:
		if value != "" {
			return value, nil
		}
	}
	return "", fmt.Errorf("the workload name needs the claim %q as a number or a non-empty string", name)
}
