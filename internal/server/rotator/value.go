package rotator

import (
	"bytes"
	"context"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

// minUniquePasswordBytes is the length from which a password is assumed to occur in no other text by chance.
const minUniquePasswordBytes = 12

var (
	percentEscape     = regexp.MustCompile(`%[[:xdigit:]]{2}`)
	passwordParameter = regexp.MustCompile(`(?i)(password|passwd|pass|pwd|secret)["']?\s*[=:]\s*["'{]?`)
)

// publishedObject is a credrotation.Value with the other members of its JSON object, such as a host.
type publishedObject struct {
	Username     string         `json:"username"`
	Password     string         `json:"password"`
	OtherMembers jsontext.Value `json:",embed"`
}

// parseObject returns the zero object for a value of another form.
func parseObject(value []byte) (object publishedObject) {
	if json.Unmarshal(bytes.TrimPrefix(value, []byte("\ufeff")), &object) != nil {
		return publishedObject{}
	}
	return object
}

// hasPasswordCopy reports whether a string in another member contains the password, literally or percent-encoded.
func (o publishedObject) hasPasswordCopy() bool {
	if o.Password == "" {
		return false
	}
	decoder := jsontext.NewDecoder(bytes.NewReader(o.OtherMembers))
	for {
		token, err := decoder.ReadToken()
		if err != nil { // parseObject has validated the members, so this is their end.
			return false
		}
		if token.Kind() != '"' {
			continue
		}
		text := token.String()
		decoded := percentEscape.ReplaceAllStringFunc(text, func(escape string) string {
			character, _ := url.PathUnescape(escape) // percentEscape matches only valid escapes.
			return character
		})
		for _, variant := range []string{text, decoded, strings.ReplaceAll(decoded, "+", " ")} {
			if containsPassword(decoder.StackPointer().LastToken()+"="+variant, o.Password) {
				return true
			}
		}
	}
}

// containsPassword reports whether member, which has the form NAME=VALUE, contains password. A short password may
// also be the name of a database or user, so it counts only between the delimiters of a connection string.
func containsPassword(member, password string) bool {
	if len(password) >= minUniquePasswordBytes {
		return strings.Contains(member, password)
	}
	for _, match := range passwordParameter.FindAllStringIndex(member, -1) {
		if strings.HasPrefix(member[match[1]:], password) {
			return true
		}
	}
	return strings.Contains(member, ":"+password+"@")
}

// encodeValue returns template with another username and password.
func (c *Credential) encodeValue(template []byte, username, password string) ([]byte, error) {
	if c.IsAdministrator() {
		connection, err := engine.ReplaceURLCredential(string(template), username, password)
		return []byte(connection), err
	}
	object := parseObject(template)
	object.Username, object.Password = username, password
	return json.Marshal(object)
}

// readTemplate returns the key's latest readable value that names a user, so that its other members outlast a delete
// or an overwrite. Without one, it returns the current value.
func (c *Credential) readTemplate(ctx context.Context, s snapshot) ([]byte, error) {
	if s.PublishedUsername != "" || !s.WasRotated {
		return s.PublishedValue, nil
	}
	if deleted, err := c.readDeletedValue(ctx, s); err != nil || isTemplate(deleted) {
		return deleted, err
	}
	metadata, err := c.rotator.session.GetMetadata(ctx, c.Key)
	if err != nil {
		return nil, err
	}
	for _, version := range slices.Backward(metadata.Versions) {
		if secret, err := c.readOptionalVersion(ctx, c.Key, version.Version); err != nil || isTemplate(secret.Value) {
			return secret.Value, err
		}
	}
	return s.PublishedValue, nil
}

func isTemplate(value []byte) bool {
	object := parseObject(value)
	return object.Username != "" && !object.hasPasswordCopy()
}
