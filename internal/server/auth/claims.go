package auth

import (
	jsonv1 "encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/golang-jwt/jwt/v5"
)

// maxClaimTimeS bounds a time in seconds, far below the overflow of time.Time.
const maxClaimTimeS = 1 << 53

type claims struct {
	jwt.RegisteredClaims
	Permissions Permissions `json:"lineal"`
	text        []byte
}

var claimDecoders = json.WithUnmarshalers(json.JoinUnmarshalers(
	json.UnmarshalFunc(decodeNames), json.UnmarshalFunc(decodeTime), json.UnmarshalFunc(decodeAudience),
))

// UnmarshalJSON refuses claims of an unexpected shape. encoding/json would match names in any
// case, merge repeated members, and turn null into the empty string, which is a prefix of every name.
func (c *claims) UnmarshalJSON(data []byte) error {
	type plainClaims claims
	c.text = slices.Clone(data)
	return json.Unmarshal(data, (*plainClaims)(c), claimDecoders)
}

func decodeNames(data []byte, names *[]string) error {
	var elements []*string
	if err := json.Unmarshal(data, &elements); err != nil {
		return err
	}
	if index := slices.Index(elements, nil); index >= 0 {
		return fmt.Errorf("element %d is null, expected a string", index)
	}
	return json.Unmarshal(data, names)
}

func decodeTime(data []byte, date **jwt.NumericDate) error {
	var timeS *float64
	if err := json.Unmarshal(data, &timeS); err != nil || timeS == nil || math.Abs(*timeS) > maxClaimTimeS {
		return fmt.Errorf("value is %.32s, expected a number of seconds up to %d", data, int64(maxClaimTimeS))
	}
	*date = jwt.NewNumericDate(time.Unix(int64(*timeS), 0))
	return nil
}

func decodeAudience(data []byte, audience *jwt.ClaimStrings) error {
	if err := audience.UnmarshalJSON(data); err != nil || len(*audience) == 0 {
		return errors.New("expected a string or a list of at least one string")
	}
	return nil
}

// addClaims returns c with the members of the JSON object added.
func (c *claims) addClaims(added []byte) (jwt.Claims, error) {
	if added == nil {
		return c, nil
	}
	var result jwt.MapClaims
	if err := json.Unmarshal(added, &result); err != nil {
		return nil, fmt.Errorf("further claims: %w", err)
	}
	for _, name := range []string{"iss", "sub", "aud", "exp", "nbf", "iat", "lineal"} {
		if _, isAdded := result[name]; isAdded {
			return nil, fmt.Errorf("claim %q is reserved, and cannot be a further claim", name)
		}
	}
	text, err := jsonv1.Marshal(c)
	if err == nil {
		err = json.Unmarshal(text, &result) // It merges the members.
	}
	return result, err
}
