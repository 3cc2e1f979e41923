package pki

import (
	"slices"
	"strings"
)

// nameEscapes pairs text that occurs in e-mail addresses, subjects and group names, but that a SPIFFE path
// cannot hold, with its escape sequence.
var nameEscapes = []string{
	"spiffe://", "._spiffe_.", "@", "._at_.", "+", "._plus_.", "'", "._apostrophe_.", "#", "._hash_.",
	"=", "._equals_.", ",", "._comma_.", "&", "._ampersand_.", "|", "._bar_.", ":", "._colon_.", " ", "._space_.",
}

var nameEscaper, nameUnescaper = buildNameReplacers()

func buildNameReplacers() (escaper, unescaper *strings.Replacer) {
	reversed := slices.Clone(nameEscapes)
	slices.Reverse(reversed)
	return strings.NewReplacer(nameEscapes...), strings.NewReplacer(reversed...)
}

// EscapeName maps text such as "ann@acme.example" to its form in a SPIFFE path, "ann._at_.acme.example". It leaves
// a valid path as it is. It is injective on the texts that UnescapeName restores.
func EscapeName(text string) string { return nameEscaper.Replace(text) }

// UnescapeName replaces the escape sequences of EscapeName by their text.
func UnescapeName(name string) string { return nameUnescaper.Replace(name) }
