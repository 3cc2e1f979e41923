package jwtlogin

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ryanuber/go-glob"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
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

// isDistributed reports whether another source holds the claim, or the claim that a JSON Pointer starts with
// (OpenID Connect Core 1.0, section 5.6.2).
func (c claimSet) isDistributed(name string) bool {
	if pointer, isPointer := strings.CutPrefix(name, "/"); isPointer {
		outerName, _, _ := strings.Cut(pointer, "/")
		name = pointerUnescaper.Replace(outerName)
	}
	sources, _ := c["_claim_names"].(map[string]any)
	return sources[name] != nil
}

// listElements returns the elements of an array, or else value alone.
func listElements(value any) []any {
	if elements, isArray := value.([]any); isArray {
		return elements
	}
	return []any{value}
}

// checkClaim requires that an element of the claim has the type and value of one that rule binds it to, or
// matches such a glob. Its error does not reveal those.
func (c claimSet) checkClaim(name string, rule *config.JWTLogin) error {
	value := c.findClaim(name)
	if value == nil {
		return fmt.Errorf("the JWT lacks the bound claim %q", name)
	}
	for _, alternative := range listElements(rule.BoundClaims[name]) {
		if integer, isInteger := alternative.(int64); isInteger {
			alternative = json.Number(strconv.FormatInt(integer, 10))
		}
		pattern, isText := alternative.(string)
		if slices.ContainsFunc(listElements(value), func(element any) bool {
			text, isElementText := element.(string)
			return element == alternative || (rule.HasGlobClaims && isText && isElementText && glob.Glob(pattern, text))
		}) {
			return c.checkEmailVerified(name)
		}
	}
	encoded, _ := json.Marshal(value) // It was decoded from JSON.
	return fmt.Errorf("the bound claim %q is %.200s, which differs from bound_claims in value or type", name, encoded)
}

// checkEmailVerified refuses the claim email if the provider reports that it has not verified the address: its
// holder may have entered another person's. As in Kubernetes, an absent email_verified is accepted.
func (c claimSet) checkEmailVerified(claimName string) error {
	verification, isPresent := c["email_verified"]
	if strings.TrimPrefix(claimName, "/") == "email" && isPresent && verification != true && verification != "true" {
		return errors.New("the rule uses the claim email, but the JWT's email_verified is not true")
	}
	return nil
}

// escapeValue returns value, which is from the claim claimName, as part of a name. It requires a number or a non-empty
// string. Different texts have different results.
func (c claimSet) escapeValue(claimName string, value any) (string, error) {
	text, _ := value.(string)
	if number, isNumber := value.(json.Number); isNumber {
		text = number.String()
	}
	if text == "" {
		return "", fmt.Errorf("the workload name needs the claim %q as a number or a non-empty string", claimName)
	}
	escaped := pki.EscapeName(text)
	if pki.UnescapeName(escaped) != text {
		return "", fmt.Errorf("the claim %q is %.200q, which contains a reserved escape sequence", claimName, text)
	}
	return escaped, c.checkEmailVerified(claimName)
}
